package cli_test

import "testing"

func TestAMistakeGivesNoEmptyOrPartialBill(t *testing.T) {
	_, operator, acme := setUp(t)
	for _, format := range []string{"table", "json", "csv"} {
		operator.fails("usage -t acne -o "+format, `no tenant "acne"`)
		operator.sees("usage -t acme -o "+format, `(?i)from`)
	}
	acme.fails("usage --from 2026-04 --to 2026-03", "--from must be before --to")
	acme.sees("usage --from 0001-01-01 --to 9999-12-31 -o json", `"from": "1970-01-01T`)
}
