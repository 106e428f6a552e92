package httpapi

import (
	_ "embed"
	"net/http"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// statusPagePolicy permits only the page's own script and style sheet, and requests to this replica.
// Trusted Types makes the browser refuse any string as markup, so a path cannot become an element even
// if the script has a bug.
const statusPagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var (
	//go:embed statuspage/index.html
	statusPageHTML []byte
	//go:embed statuspage/page.js
	statusPageScript []byte
	//go:embed statuspage/common.js
	statusPageCommonScript []byte
	//go:embed statuspage/groups.js
	statusPageGroupsScript []byte
	//go:embed statuspage/history.js
	statusPageHistoryScript []byte
	//go:embed statuspage/page.css
	statusPageStyle []byte
)

func serveAsset(mediaType string, content []byte) func(*call) *wire.Error {
	return func(c *call) *wire.Error {
		c.writer.Header().Set("Content-Security-Policy", statusPagePolicy)
		c.writer.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		c.writeBody(http.StatusOK, mediaType+"; charset=utf-8", content)
		return nil
	}
}
