package httpapi

import (
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxReadBodyBytes holds the longest paths even if every non-ASCII character is escaped.
const maxReadBodyBytes = 4 * wire.MaxGetFilesPaths * wire.MaxPathBytes

func getFiles(c *call) *wire.Error {
	c.isIdempotent = true
	var body struct {
		Paths []string `json:"paths"`
	}
	if failure := c.decodeBody(&body, maxReadBodyBytes); failure != nil {
		return failure
	}
	read := &wire.GetFiles{Paths: body.Paths}
	if len(read.Paths) > 0 {
		read.At = c.getPoint("at", historyclient.Selection{Path: read.Paths[0]})
	}
	return respond(c, &wire.Request{Operation: &wire.Request_GetFiles{GetFiles: read}}, apijson.NewFileList)
}

func readTree(c *call) *wire.Error {
	read := &wire.ReadTree{Path: c.getDirectoryPath()}
	if encoded := c.parameters.getString("cursor"); encoded != "" {
		var err error
		if read.Cursor, err = apijson.DecodeTreeCursor(encoded); err != nil {
			return newInvalidError("parameter cursor is %.100q, expected the cursor of an earlier response", encoded)
		}
	}
	return respond(c, &wire.Request{Operation: &wire.Request_ReadTree{ReadTree: read}}, apijson.NewTreeUpdate)
}
