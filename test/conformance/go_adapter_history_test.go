package conformance

import (
	"errors"
	"fmt"

	"github.com/rookline/lockcell/client"
)

// pointIndexByCommand has the position of each command's POINT among its arguments.
var pointIndexByCommand = map[string]int{"get_at": 1, "list_at": 1, "get_files_at": 0, "list_changes": 1, "revert": 1}

func (a *goAdapter) runHistory(name string, c command) (values []any, err error) {
	var point client.Point
	if index, hasPoint := pointIndexByCommand[name]; hasPoint {
		if point, err = client.ParsePoint(c.arguments[index]); err != nil {
			return nil, err
		}
	}
	_, isRecursive := c.options["recursive"]
	switch name {
	case "get_at": // PATH POINT => CONTENT REVISION
		file, err := a.cell.GetAt(c.ctx, c.arguments[0], point)
		return []any{string(file.Content), file.ModifyRevision}, err
	case "list_at": // PATH POINT => NAME...
		return a.listDirectory(c, point)
	case "get_files_at": // POINT PATH... => PATH=CONTENT...
		snapshot, err := a.cell.GetFilesAt(c.ctx, point, c.arguments[1:]...)
		if err != nil {
			return nil, err
		}
		return describeSnapshot(snapshot), nil
	case "list_versions": // PATH [recursive] => PATH:SIZE or PATH:deleted...
		page, err := a.cell.ListVersions(c.ctx, c.arguments[0], client.VersionOptions{Recursive: isRecursive})
		return describeVersions(page.Entries), err
	case "list_changes": // PATH POINT [recursive] => ACTION:PATH...
		options := client.ChangeOptions{Recursive: isRecursive, From: point}
		for change, err := range a.cell.WalkChanges(c.ctx, c.arguments[0], options) {
			if err != nil {
				return nil, err
			}
			values = append(values, describeChanges(change)...)
		}
		return values, nil
	case "revert": // PATH POINT [recursive] [dry_run] => ACTION:PATH...
		_, isDryRun := c.options["dry_run"]
		options := client.RevertOptions{Recursive: isRecursive, DryRun: isDryRun}
		result, err := a.cell.Revert(c.ctx, c.arguments[0], point, options)
		return describeChanges(result.Changes...), err
	}
	return nil, errors.ErrUnsupported
}

func describeVersions(versions []client.Version) (values []any) {
	for _, version := range versions {
		if version.Type == client.FileDeleted {
			values = append(values, version.Path+":deleted")
		} else {
			values = append(values, fmt.Sprintf("%s:%d", version.Path, version.Size))
		}
	}
	return values
}

func describeChanges(changes ...client.FileChange) (values []any) {
	for _, change := range changes {
		switch {
		case change.From == nil:
			values = append(values, "create:"+change.Path)
		case change.To == nil:
			values = append(values, "delete:"+change.Path)
		case change.From.Checksum != change.To.Checksum:
			values = append(values, "update:"+change.Path)
		}
	}
	return values
}
