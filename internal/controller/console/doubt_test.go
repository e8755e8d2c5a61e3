package console_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// spoilAnswers lets each write arrive, and gives the page the value of an expression in place of its answer.
func (b *browser) spoilAnswers(expression string) {
	evaluate[bool](b, `{
		window.realFetch ??= fetch;
		!!(window.fetch = (url, options) => realFetch(url, options).then((answer) => options.headers["Idempotency-Key"] ? %s : answer))
	}`, expression)
}

func TestAnAnswerThatStallsAfterItsHeadersIsNoRefusal(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/tenants/acme/groups", cluster.NewTenant("acme").Token.Secret)
	b.spoilAnswers(`Object.assign(answer, {json: () => Promise.reject(new DOMException("signal timed out", "TimeoutError"))})`)
	b.click("New group")
	b.fill("name", "web")
	b.clickIn("dialog", "Create")
	b.see("dialog", "In doubt")
	b.spoilAnswers("answer")
	b.settle("Enforced")

	// A sign-out does not hide a write whose first answer is still awaited.
	b.spoilAnswers("new Promise(() => {})")
	b.click("New group")
	b.fill("name", "db")
	b.clickIn("dialog", "Create")
	b.clickIn("dialog", "Close")
	b.click("Sign out")
	b.see(".sign-in", "Create group db: this may or may not have been done")
}

func TestAnOldAnswerDoesNotConfirmARequestThatIsMadeAgain(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	blocks := func() int { return apitest.Must(acme.Get(ctx)).Usage.Blocks }
	block := func() {
		b.click("Add block")
		b.fill("cidr", "198.51.100.7")
		b.clickIn("dialog", "Review")
		b.clickIn("dialog", "Block")
		b.see("dialog", "In doubt")
	}
	b.open(cluster, "/tenants/acme/blocks", acme.Token.Secret)
	b.spoilAnswers("Promise.reject()")
	block()
	b.clickIn("dialog", "Close")
	b.await("the block", func() bool { return blocks() == 1 })
	apitest.Must(acme.Change(ctx, []client.Edit{{RemoveBlocks: &client.RemoveBlocks{BlockList: client.BlockList{Blocks: []client.Block{{CIDR: "198.51.100.7"}}}}}}))

	block()
	b.spoilAnswers("answer")
	b.see("dialog", "done only once", "may have undone it")
	b.see(":focus", "Cancel")
	b.settle("may have undone it")
	want(t, "blocks after the old answer", blocks(), 0)
	b.clickIn("dialog", "Review")
	b.finish("Block", "Enforced")
	want(t, "blocks after a new request", blocks(), 1)
}
