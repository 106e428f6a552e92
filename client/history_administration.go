package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// HistoryRetention limits the history of the file at Path and of all files below it. With the path "/" it is the
// default, whose MaxBytes all other files share. If Duration or MaxBytes is 0, the cell keeps no history there.
type HistoryRetention struct {
	Path string
	// Duration is a whole number of seconds.
	Duration time.Duration
	MaxBytes uint64
}

// HistoryUsage is a retention with its use.
type HistoryUsage struct {
	HistoryRetention
	StoredBytes uint64
}

// SetHistoryRetention applies to the later changes of a subtree. It needs the admin permission on "/".
func (c *Client) SetHistoryRetention(ctx context.Context, retention HistoryRetention) error {
	if retention.Duration < 0 || retention.Duration%time.Second != 0 {
		return newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT,
			"Duration is %v, expected a nonnegative whole number of seconds", retention.Duration))
	}
	return c.changeHistoryRetention(ctx, &wire.SetHistoryRetention{
		Path: retention.Path, DurationSeconds: new(uint64(retention.Duration / time.Second)),
		MaxBytes: &retention.MaxBytes,
	})
}

// RemoveHistoryRetention returns path to the default retention.
func (c *Client) RemoveHistoryRetention(ctx context.Context, path string) error {
	return c.changeHistoryRetention(ctx, &wire.SetHistoryRetention{Path: path, Remove: true})
}

func (c *Client) changeHistoryRetention(ctx context.Context, change *wire.SetHistoryRetention) error {
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_SetHistoryRetention{SetHistoryRetention: change}})
	return err
}

// ListHistoryRetentions reads the default retention, and then those of the paths that the caller may read.
func (c *Client) ListHistoryRetentions(ctx context.Context) ([]HistoryUsage, error) {
	response, err := c.execute(ctx, &wire.Request{
		Operation: &wire.Request_ListHistoryRetentions{ListHistoryRetentions: &wire.ListHistoryRetentions{}},
	})
	return convertSlice(response.GetHistoryRetentions().GetRetentions(), func(r *wire.HistoryRetention) HistoryUsage {
		duration := time.Duration(r.GetDurationSeconds()) * time.Second
		return HistoryUsage{HistoryRetention{r.GetPath(), duration, r.GetMaxBytes()}, r.GetStoredBytes()}
	}), err
}

// PurgeOptions configures PurgeHistory.
type PurgeOptions struct {
	// Recursive also purges the files below the path.
	Recursive bool
}

// PurgeHistory deletes the past versions of a file, and keeps its current content. It needs the admin permission.
func (c *Client) PurgeHistory(ctx context.Context, path string, options PurgeOptions) error {
	purge := &wire.PurgeHistory{Path: path, Recursive: options.Recursive}
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_PurgeHistory{PurgeHistory: purge}})
	return err
}

// AdministrativeChange is an executed change of an access rule, a quota, a limit, a group, a member or the history.
type AdministrativeChange struct {
	// Number counts the changes of the cell from 1.
	Number    uint64
	Revision  Revision
	Time      time.Time
	Principal string
	// Operation and Arguments are as in the audit log, such as "set_acl" with "path".
	Operation string
	Arguments map[string]string
}

// ListAdministrativeChanges reads one page, newest first. It needs the admin permission on "/".
func (c *Client) ListAdministrativeChanges(
	ctx context.Context, options PageOptions,
) (Page[AdministrativeChange], error) {
	list := &wire.ListAdministrativeChanges{PageToken: options.PageToken, PageSize: options.PageSize}
	response, err := c.execute(ctx,
		&wire.Request{Operation: &wire.Request_ListAdministrativeChanges{ListAdministrativeChanges: list}})
	page := response.GetAdministrativeChanges()
	return Page[AdministrativeChange]{
		Entries:       convertSlice(page.GetChanges(), convertAdministrativeChange),
		NextPageToken: page.GetNextPageToken(), Revision: Revision(response.GetRevision()),
	}, err
}

func convertAdministrativeChange(message *wire.AdministrativeChange) AdministrativeChange {
	change := AdministrativeChange{
		Number: message.GetNumber(), Revision: Revision(message.GetRevision()),
		Time: convertUnixMicroseconds(message.GetTimeUnixUs()), Principal: message.GetPrincipal(),
		Operation: message.GetOperation(), Arguments: map[string]string{},
	}
	for _, argument := range message.GetArguments() {
		change.Arguments[argument.GetName()] = argument.GetValue()
	}
	return change
}
