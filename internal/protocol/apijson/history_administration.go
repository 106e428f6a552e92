package apijson

import "github.com/rookline/lockcell/internal/protocol/wire"

// Retention is the budget of the history at and below Path, and its usage.
type Retention struct {
	Path            string `json:"path"`
	DurationSeconds uint64 `json:"duration_seconds"`
	MaxBytes        uint64 `json:"max_bytes"`
	StoredBytes     uint64 `json:"stored_bytes"`
}

// RetentionList is in order of path, so the default is first.
type RetentionList struct {
	Retentions []Retention `json:"retentions"`
}

// NewRetentionList converts the response to ListHistoryRetentions.
func NewRetentionList(response *wire.Response) RetentionList {
	convert := func(retention *wire.HistoryRetention) Retention {
		return Retention{
			Path: retention.GetPath(), DurationSeconds: retention.GetDurationSeconds(),
			MaxBytes: retention.GetMaxBytes(), StoredBytes: retention.GetStoredBytes(),
		}
	}
	return RetentionList{Retentions: convertAll(response.GetHistoryRetentions().GetRetentions(), convert)}
}

// AdministrativeChange is an executed change of the cell's settings.
type AdministrativeChange struct {
	Number    Uint64     `json:"number"`
	Revision  Uint64     `json:"revision"`
	Time      string     `json:"time"`
	Principal string     `json:"principal"`
	Operation string     `json:"operation"`
	Arguments []Argument `json:"arguments"`
}

// Argument is one argument of an AdministrativeChange.
type Argument struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// AdministrativeChangeList is one page of changes, newest first.
type AdministrativeChangeList struct {
	Changes       []AdministrativeChange `json:"changes"`
	NextPageToken string                 `json:"next_page_token"`
}

// NewAdministrativeChangeList converts the response to ListAdministrativeChanges.
func NewAdministrativeChangeList(response *wire.Response) AdministrativeChangeList {
	page := response.GetAdministrativeChanges()
	return AdministrativeChangeList{
		Changes:       convertAll(page.GetChanges(), newAdministrativeChange),
		NextPageToken: encodePageToken(page.GetNextPageToken()),
	}
}

func newAdministrativeChange(change *wire.AdministrativeChange) AdministrativeChange {
	return AdministrativeChange{
		Number: Uint64(change.GetNumber()), Revision: Uint64(change.GetRevision()),
		Time: formatTime(change.GetTimeUnixUs()), Principal: change.GetPrincipal(), Operation: change.GetOperation(),
		Arguments: convertAll(change.GetArguments(), func(argument *wire.AdministrativeChange_Argument) Argument {
			return Argument{Name: argument.GetName(), Value: argument.GetValue()}
		}),
	}
}
