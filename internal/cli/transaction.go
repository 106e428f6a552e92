package cli

import (
	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newTransactionCommand() *cobra.Command {
	var fence fenceFlags
	var requestID nonEmptyFlag
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Change several files at one revision",
		Long: "Commit the transaction in FILE or on standard input, which is the JSON of POST /v1/transactions.\n" +
			"If a condition or an operation fails, nothing changes.",
		Example: `  lockcell txn <<'END'
  {"conditions": [{"type": "revision", "path": "/config/a", "revision": "1799382000000002"}],
   "operations": [{"type": "put", "path": "/config/a", "content": "16"},
                  {"type": "delete", "path": "/config/b"}]}
END`,
		Args: cobra.MaximumNArgs(1),
	}
	fence.register(command.Flags())
	registerRequestIDFlag(command.Flags(), &requestID)
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		fenceConditions, err := fence.buildConditions()
		if err != nil {
			return err
		}
		document, err := i.readInput(arguments, apijson.MaxTransactionBodyBytes)
		if err != nil {
			return err
		}
		var body apijson.TransactionBody
		if failure := apijson.DecodeDocument(document, &body); failure != nil {
			return convertFailure(failure)
		}
		transaction, failure := body.BuildMessage()
		if failure != nil {
			return convertFailure(failure)
		}
		// With the fence as its only condition, an empty input would be a valid transaction.
		if len(transaction.GetConditions()) == 0 && len(transaction.GetOperations()) == 0 {
			return newUsageError("the input is empty: the transaction has no conditions and no operations")
		}
		transaction.Conditions = append(transaction.Conditions, fenceConditions...)
		response, err := i.executeMutation(string(requestID), &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
		if err != nil {
			return err
		}
		return i.printResult(apijson.NewTransactionResult(apijson.ListOperationPaths(transaction), response), nil)
	})
}
