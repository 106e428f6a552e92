// Package browsertest loads pages in headless Chromium for tests. A test that uses it is skipped if
// Chromium is not installed.
package browsertest

import (
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	// ScreenshotDirectoryVariable names the environment variable that selects the directory for
	// screenshots. Without it, none are taken.
	ScreenshotDirectoryVariable = "LOCKCELL_SCREENSHOT_DIR"
	// LoopbackAlias is a DNS name that the browser resolves to loopback. It reaches no other machine.
	LoopbackAlias = "loopback.test"

	actionTimeout = 2 * time.Minute
	// maxStartCount bounds the starts of a Chromium that loses its blank first tab, as it can on a busy machine.
	maxStartCount = 3
	// pngQuality is the screenshot quality that selects PNG instead of JPEG.
	pngQuality = 100
)

// Browser is one tab. Its methods fail the test on any error.
type Browser struct {
	t   testing.TB
	ctx context.Context
}

// Start starts a browser that is stopped when the test ends.
func Start(t testing.TB) *Browser {
	t.Helper()
	return startWithOptions(t)
}

func startWithOptions(t testing.TB, extraOptions ...chromedp.ExecAllocatorOption) *Browser {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(celltest.FindProgram(t, "chromium")), chromedp.DisableGPU, chromedp.WindowSize(1280, 800),
		chromedp.WSURLReadTimeout(actionTimeout), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules",
			"MAP "+LoopbackAlias+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"))
	for startCount := 1; ; startCount++ {
		ctx, stopProcess := chromedp.NewExecAllocator(t.Context(), append(options, extraOptions...)...)
		t.Cleanup(stopProcess)
		ctx, closeTab := chromedp.NewContext(ctx)
		t.Cleanup(closeTab)
		// The process lives as long as the context of the first action.
		err := chromedp.Do(ctx, chromedp.Navigate("about:blank"))
		if !errors.Is(err, chromedp.ErrTargetDetached) || startCount == maxStartCount {
			require.NoError(t, err)
			return &Browser{t: t, ctx: ctx}
		}
		stopProcess()
	}
}

func runAction[Result any](b *Browser, action chromedp.Action[Result]) Result {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, actionTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	require.NoError(b.t, err)
	return result
}

// Navigate returns when the page has loaded.
func (b *Browser) Navigate(pageURL string) {
	b.t.Helper()
	runAction(b, chromedp.Navigate(pageURL))
}

// Evaluate returns the awaited value of a JavaScript expression, as a string.
func (b *Browser) Evaluate(expression string) string {
	b.t.Helper()
	return runAction(b,
		chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
}

// SendKeys types keys into the element that the CSS selector matches.
func (b *Browser) SendKeys(selector, keys string) {
	b.t.Helper()
	runAction(b, chromedp.SendKeys(chromedp.CSS(selector), keys))
}

// DoubleClick double-clicks the element that the CSS selector matches.
func (b *Browser) DoubleClick(selector string) {
	b.t.Helper()
	runAction(b, chromedp.DoubleClick(chromedp.CSS(selector)))
}

// SaveScreenshot saves the whole page as TEST-name.png, if ScreenshotDirectoryVariable is set.
func (b *Browser) SaveScreenshot(name string) {
	b.t.Helper()
	if directory := os.Getenv(ScreenshotDirectoryVariable); directory != "" {
		path := filepath.Join(directory, url.PathEscape(b.t.Name())+"-"+name+".png")
		require.NoError(b.t, os.WriteFile(path, runAction(b, chromedp.FullScreenshot(pngQuality)), 0o600))
	}
}
