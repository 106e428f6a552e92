# HTTP/2 sent a renewal's body last, and late trailers ended the connection

**Who found it.** The list of known bugs, as two leads.

**How it showed.** Only in the tests below.

**Cause.** Blocked streams resumed in order of arrival, so a small body waited for up to 249 large ones. A HEADERS frame for a released stream
counted as a request with a decreasing stream ID.

**Fix.** Remainders of at most 1 KiB resume first. Such a frame is decoded, and without pseudo-header fields it resets only its stream.

**Test.** `TestSmallBodyPrecedesBlockedLargeBodies` and `TestTrailersAfterTheResponseKeepTheConnection` in `internal/network/http2server`.
