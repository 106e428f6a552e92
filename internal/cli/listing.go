package cli

import (
	"cmp"
	"fmt"
	"math"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// listing describes a paged read. Its pages are printed as they arrive, so memory does not grow with
// the length of the list.
type listing[Item any] struct {
	// field names the array in the JSON output.
	field        string
	buildRequest func(pageToken string) *wire.Request
	convertPage  func(*wire.Response) (items []Item, nextPageToken string)
	// limit is the number of items after which the listing ends, or 0.
	limit uint64
	// header may be nil.
	header    []any
	printItem func(*printer, Item)
}

// printAll prints every page. The JSON output is one object, with the revision of the first page.
func (l listing[Item]) printAll(i *invocation) error {
	separator, remainingCount := "", cmp.Or(l.limit, math.MaxUint64)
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
		if uint64(len(items)) >= remainingCount {
			items, pageToken = items[:remainingCount], ""
		}
		remainingCount -= uint64(len(items))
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
