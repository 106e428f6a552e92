package httpapi

import (
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func commitTransaction(c *call) *wire.Error {
	var body apijson.TransactionBody
	if failure := c.decodeBody(&body, apijson.MaxTransactionBodyBytes); failure != nil {
		return failure
	}
	transaction, failure := body.BuildMessage()
	if failure != nil {
		return failure
	}
	paths := apijson.ListOperationPaths(transaction)
	request := &wire.Request{Id: c.id, Operation: &wire.Request_Transaction{Transaction: transaction}}
	return respond(c, request, func(response *wire.Response) apijson.TransactionResult {
		return apijson.NewTransactionResult(paths, response)
	})
}
