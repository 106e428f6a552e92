package browsertest

import "github.com/chromedp/chromedp"

// SetViewport sets the size of the page in CSS pixels.
func (b *Browser) SetViewport(width, height int64) {
	b.t.Helper()
	runAction(b, chromedp.EmulateViewport(width, height))
}
