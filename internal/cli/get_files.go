package cli

import (
	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newGetFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get-files PATH [PATH...]",
		Short: "Read several files at one revision",
		Long: "Write the exact bytes of up to 128 files with up to 2 MiB, read at one revision, to standard output in the given order.\n" +
			"If one is absent, write nothing. With --json, print each file separately, and an absent one with only its path.",
		Args: cobra.MinimumNArgs(1),
	}
	atFlag := registerAtFlag(command)
	return newClientCommand(command, func(i *invocation, paths []string) error {
		at, err := atFlag.parsePoint(i, historyclient.Selection{Path: paths[0]})
		if err != nil {
			return err
		}
		read := &wire.GetFiles{Paths: paths, At: at}
		response, err := i.execute(&wire.Request{Operation: &wire.Request_GetFiles{GetFiles: read}})
		if err != nil {
			return err
		}
		if i.isJSON {
			return i.printResult(apijson.NewFileList(response), nil)
		}
		var contents []byte
		for _, file := range response.GetFiles().GetFiles() {
			if file.GetInfo() == nil {
				return addDirectoryHint(i, file.GetPath(), at, convertFailure(wire.NewError(wire.Code_NOT_FOUND, "file %q does not exist", file.GetPath())))
			}
			contents = append(contents, file.GetContent()...)
		}
		_, err = i.stdout.Write(contents)
		return err
	})
}
