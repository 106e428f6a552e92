package cli

import (
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/cli/filetree"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// fileWithContent is the JSON output of get.
type fileWithContent struct {
	apijson.File
	// Content is set if the content is UTF-8.
	Content       *string `json:"content,omitempty"`
	ContentBase64 []byte  `json:"content_base64"`
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get PATH", Short: "Write the exact bytes of a file to standard output", Args: cobra.ExactArgs(1)}
	atFlag := registerAtFlag(command)
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		at, err := atFlag.parsePoint(i, historyclient.Selection{Path: arguments[0]})
		if err != nil {
			return err
		}
		read := &wire.GetFile{Path: arguments[0], At: at}
		response, err := i.execute(&wire.Request{Operation: &wire.Request_GetFile{GetFile: read}})
		if err != nil {
			return addDirectoryHint(i, arguments[0], at, err)
		}
		content := append([]byte{}, response.GetFile().GetContent()...)
		if !i.isJSON {
			_, err := i.stdout.Write(content)
			return err
		}
		result := fileWithContent{File: apijson.NewFile(arguments[0], response.GetFile().GetInfo()), ContentBase64: content}
		if utf8.Valid(content) {
			result.Content = new(string(content))
		}
		return i.printResult(result, nil)
	})
}

func newStatCommand() *cobra.Command {
	command := &cobra.Command{Use: "stat PATH", Short: "Show the size, checksum and revisions of a file", Args: cobra.ExactArgs(1)}
	atFlag := registerAtFlag(command)
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		at, err := atFlag.parsePoint(i, historyclient.Selection{Path: arguments[0]})
		if err != nil {
			return err
		}
		err = printResponse(i, newStatRequest(arguments[0], at), func(response *wire.Response) apijson.File {
			return apijson.NewFile(arguments[0], response.GetFile().GetInfo())
		}, printFileInfo)
		return addDirectoryHint(i, arguments[0], at, err)
	})
}

// newStatRequest reads the current file if at is nil.
func newStatRequest(path string, at *wire.Point) *wire.Request {
	read := &wire.GetFile{Path: path, MetadataOnly: true, At: at}
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: read}}
}

// addDirectoryHint explains a NOT_FOUND error for a path that has files below it. It returns any other err unchanged.
func addDirectoryHint(i *invocation, path string, at *wire.Point, err error) error {
	if getErrorCode(err) != wire.Code_NOT_FOUND || !hasFilesBelow(i, path, at) {
		return err
	}
	return addHint(err, "The path is a directory: 'lockcell ls' lists it, and 'lockcell rm -r' deletes the files below it.")
}

// hasFilesBelow returns false after an error.
func hasFilesBelow(i *invocation, path string, at *wire.Point) bool {
	hasFiles, _ := (&filetree.Tree{Path: path, At: at, Execute: i.execute}).HasFiles()
	return hasFiles
}

func printFileInfo(p *printer, file apijson.File) {
	p.printRow("path:", file.Path)
	p.printRow("size:", file.Size)
	p.printRow("checksum:", file.Checksum)
	p.printRow("create revision:", file.CreateRevision)
	p.printRow("modify revision:", file.ModifyRevision)
	if file.EphemeralSessionID != 0 {
		p.printRow("ephemeral session:", file.EphemeralSessionID)
	}
}

// getDirectoryArgument returns the first argument without a trailing slash, or "/" if there is none.
func getDirectoryArgument(arguments []string) string {
	if len(arguments) == 0 || arguments[0] == "/" {
		return "/"
	}
	return strings.TrimSuffix(arguments[0], "/")
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls [PATH]", Short: "List a directory", Args: cobra.MaximumNArgs(1)}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "list every file below PATH, by relative path")
	isLong := command.Flags().BoolP("long", "l", false, "also show sizes and modify revisions")
	atFlag := registerAtFlag(command)
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		path, entryCount := getDirectoryArgument(arguments), 0
		at, err := atFlag.parsePoint(i, historyclient.Selection{Path: path, IsRecursive: true})
		if err != nil {
			return err
		}
		entries := listing[apijson.DirectoryEntry]{
			field: "entries",
			buildRequest: func(pageToken string) *wire.Request {
				list := &wire.ListDirectory{Path: path, PageToken: pageToken, Recursive: *isRecursive, At: at}
				return &wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: list}}
			},
			convertPage: func(response *wire.Response) ([]apijson.DirectoryEntry, string) {
				if at != nil {
					at = wire.NewRevisionPoint(response.GetRevision())
				}
				entryCount += len(response.GetDirectory().GetEntries())
				return apijson.NewDirectory(response).Entries, response.GetDirectory().GetNextPageToken()
			},
			printItem: printEntryName,
		}
		if *isLong {
			entries.header, entries.printItem = []any{"SIZE", "REVISION", "NAME"}, printEntryDetails
		}
		if err := entries.printAll(i); err != nil || entryCount > 0 || i.isJSON {
			return err
		}
		if _, err := i.execute(newStatRequest(path, at)); err == nil {
			i.printNote("%q is a file, not a directory; 'lockcell stat' describes it", path)
		}
		return nil
	})
}

func printEntryName(p *printer, entry apijson.DirectoryEntry) {
	if entry.IsDirectory {
		entry.Name += "/"
	}
	p.printRow(entry.Name)
}

func printEntryDetails(p *printer, entry apijson.DirectoryEntry) {
	if entry.IsDirectory {
		p.printRow("", "", entry.Name+"/")
	} else {
		p.printRow(entry.Size, entry.ModifyRevision, entry.Name)
	}
}
