package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/console"
)

var pictures = flag.String("pictures", "", "a folder in which to save pictures of the views")

// browser is one tab of headless Chromium. An uncaught exception or a breach of the content policy fails the test.
type browser struct {
	ctx context.Context
	t   testing.TB
}

func newBrowser(t testing.TB) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("the console's tests need chromium on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		// Chromium looks up its maker's servers at every start. The cluster needs no name.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.Type == chromedp.ConsoleException || (m.Type == chromedp.ConsoleError && !strings.HasPrefix(m.Text, "Failed to load resource")) {
				t.Errorf("the page logged: %v", m)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		<-done
	})
	b := &browser{ctx, t}
	b.do(chromedp.EmulateViewport(1440, 900))
	return b
}

func (b *browser) try(steps ...chromedp.Action[chromedp.Void]) error {
	ctx, cancel := context.WithTimeout(b.ctx, time.Minute)
	defer cancel()
	return chromedp.Do(ctx, steps...)
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := b.try(steps...); err != nil {
		b.t.Fatalf("%v; the page says:\n%s", err, b.text("body"))
	}
}

func evaluate[T any](b *browser, format string, args ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

func (b *browser) text(selector string) string {
	return evaluate[string](b, "[...document.querySelectorAll(%q)].map(e => e.innerText).join('\\n')", selector)
}

func (b *browser) count(selector string) int {
	return evaluate[int](b, "document.querySelectorAll(%q).length", selector)
}

func (b *browser) await(what string, holds func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("never saw %s; the page says:\n%s", what, b.text("body"))
		}
	}
}

// see waits until the elements that the selector matches say all the words.
func (b *browser) see(selector string, words ...string) {
	b.t.Helper()
	for _, word := range words {
		b.await(fmt.Sprintf("%q in %s", word, selector), func() bool { return strings.Contains(b.text(selector), word) })
	}
}

func (b *browser) seeCount(selector string, n int) {
	b.t.Helper()
	b.await(fmt.Sprintf("%d of %s", n, selector), func() bool { return b.count(selector) == n })
}

// click finds and clicks a link or button in one step, since a refresh may replace it at any time.
func (b *browser) click(label string) {
	b.t.Helper()
	b.clickIn("body", label)
}

func (b *browser) clickIn(part, label string) {
	b.t.Helper()
	b.await("a way to click "+label, func() bool {
		return evaluate[bool](b, "[...document.querySelectorAll('%s :is(a, button:enabled):not([aria-disabled=true])')].some(e => e.innerText === %q && !e.click())", part, label)
	})
}

func (b *browser) enter(field, keys string) {
	b.t.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS("input[name="+field+"]"), keys))
}

// open starts at a route, and signs in there.
func (b *browser) open(cluster *apitest.Cluster, route, token string) {
	b.t.Helper()
	b.do(chromedp.Navigate(cluster.HTTP.URL + console.Path + "#" + route))
	b.enter("token", token+"\r")
}

// photograph saves a picture of the page, if -pictures names a folder.
func (b *browser) photograph(name string) {
	if *pictures != "" {
		check(b.t, os.WriteFile(filepath.Join(*pictures, name+".png"), apitest.Must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}

func (b *browser) visit(route string) { evaluate[string](b, "location.hash = %q", route) }
