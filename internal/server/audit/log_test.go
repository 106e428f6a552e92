package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/administration"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func newTestLog() (*Log, *strings.Builder) {
	output := new(strings.Builder)
	handler := slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError})
	return NewLog(ShareHandler(handler)), output
}

func TestEachClassHasItsOwnRateLimit(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		log, output := newTestLog()
		worker, other, change := Client{Principal: "worker"}, Client{Principal: "other"}, newChange("set_acl")
		const requestCount = 2 * changeBurst
		for range requestCount {
			log.RecordDenial(worker, "get_file", "no permission")
			log.RecordChange(worker, change, 0, &wire.Error{Code: wire.Code_OUTCOME_UNKNOWN})
			log.RecordChange(worker, change, 0, &wire.Error{Code: wire.Code_PERMISSION_DENIED})
		}
		for range changeBurst + 1 {
			log.RecordChange(Client{Principal: "admin"}, change, 7, nil)
		}
		require.Equal(t, denialBurst, strings.Count(output.String(), "request denied"))
		require.Equal(t, unknownOutcomeBurst, strings.Count(output.String(), "outcome=unknown"))
		require.Equal(t, changeBurst, strings.Count(output.String(), "outcome=succeeded revision=7"))
		require.EqualValues(t, 2*requestCount-denialBurst-unknownOutcomeBurst+1, log.OmittedCount())

		output.Reset()
		log.RecordDenial(other, "get_file", "no permission")
		require.Contains(t, output.String(), "principal=other")
		time.Sleep(time.Second)
		log.RecordDenial(worker, "get_file", "no permission")
		require.Contains(t, output.String(), fmt.Sprint("omitted_records=", requestCount-denialBurst))
	})
}

func TestPrincipalCannotDisplaceTheRecordsOfAnother(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		log, output := newTestLog()
		recordEachClass := func(client Client) {
			log.RecordChange(client, newChange("change_group"), 7, nil)
			log.RecordChange(client, newChange("change_group"), 0, &wire.Error{Code: wire.Code_OUTCOME_UNKNOWN})
			log.RecordDenial(client, "get_file", "no permission")
		}
		worker := Client{Principal: "worker"}
		for range changeBurst {
			recordEachClass(worker)
		}
		output.Reset()

		// So many principals cause a sweep, which must not refill the exhausted budgets.
		const principalCount = 2000
		for index := range principalCount {
			recordEachClass(Client{Principal: fmt.Sprint("operator", index)})
			recordEachClass(worker)
		}
		require.Equal(t, 3*principalCount, strings.Count(output.String(), "principal=operator"))
		require.Zero(t, strings.Count(output.String(), "principal=worker"))

		log.RecordChange(worker, newChange("set_acl"), 8, nil)
		require.Equal(t, 1, strings.Count(output.String(), "operation=set_acl"))
	})
}

func TestControlCharactersAreEscaped(t *testing.T) {
	log, output := newTestLog()
	log.RecordDenial(Client{Principal: "a\nb"}, "GET /\n", "\x1b")
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
	require.NotContains(t, output.String(), "\x1b")
}

func TestEveryAdministrationRequestIsDescribed(t *testing.T) {
	var request wire.Request
	message := request.ProtoReflect()
	fields := message.Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		message.Mutable(fields.Get(index))
		if class := request.Class(); class != wire.ClassMutation {
			isChange := request.IsAdministrativeChange()
			require.Equal(t, isChange, administration.DescribeChange(&request) != nil, fields.Get(index).Name())
		}
	}
}

func BenchmarkOrdinaryRequest(b *testing.B) {
	request := &wire.Request{Operation: &wire.Request_Transaction{}}
	b.ReportAllocs()
	for b.Loop() {
		administration.DescribeChange(request)
	}
}

func newChange(operation string, arguments ...any) *administration.Change {
	return &administration.Change{Operation: operation, Arguments: arguments}
}
