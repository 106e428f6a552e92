package cli

import (
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// listing describes a paged read. Its pages are printed as they arrive, so memory does not grow with
// the length of the list.
type listing[Item any] struct {
	// field names the array in the JSON output.
	field        string
	buildRequest func(pageToken string) *wire.Request
	convertPage  func(*wire.Response) (items []Item, nextPageToken string)
	// header may be nil.
	header    []any
	printItem func(*printer, Item)
}

// printAll prints every page. The JSON output is one object, with the revision of the first page.
func (l listing[Item]) printAll(i *invocation) error {
	separator := ""
	for pageToken, isFirstPage := "", true; isFirstPage || pageToken != ""; isFirstPage = false {
		response, err := i.execute(l.buildRequest(pageToken))
		if err != nil {
			return err
		}
		if isFirstPage {
			l.printHeader(i.printer, response.GetRevision())
		}
		var items []Item
		items, pageToken = l.convertPage(response)
		for _, item := range items {
			if i.isJSON {
				fmt.Fprintf(i.stdout, "%s%s", separator, formatJSON(item))
				separator = ","
			} else {
				l.printItem(i.printer, item)
			}
		}
		if err := i.flush(); err != nil {
			return err
		}
	}
	if i.isJSON {
		fmt.Fprintln(i.stdout, "]}")
	}
	return nil
}

func (l listing[Item]) printHeader(p *printer, revision uint64) {
	if p.isJSON {
		fmt.Fprintf(p.stdout, `{"revision":"%d",%q:[`, revision, l.field)
	} else if l.header != nil {
		p.printRow(l.header...)
	}
}
