package httpapi

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
)

var getDescription = sync.OnceValue(func() *openapi3.T {
	// Under the race detector, the default regular expression takes seconds for one large file.
	openapi3.DefineStringFormatValidator("byte", openapi3.NewCallbackValidator(func(text string) error {
		_, err := base64.StdEncoding.Strict().DecodeString(text)
		return err
	}))
	description, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	if err == nil {
		err = description.Validate(context.Background())
	}
	if err != nil {
		panic(err)
	}
	return description
})

// getDescribedRoutes returns the operations of the description by method and route pattern.
var getDescribedRoutes = sync.OnceValue(func() map[string]*routers.Route {
	described := make(map[string]*routers.Route)
	for path, item := range getDescription().Paths.Map() {
		for method, operation := range item.Operations() {
			pattern := regexp.MustCompile(`\{.*\}`).ReplaceAllString(path, "*")
			described[method+" "+pattern] = &routers.Route{Spec: getDescription(), Path: path, PathItem: item, Method: method, Operation: operation}
		}
	}
	return described
})

// validateResponse checks the status, headers and body of the response to any described operation.
func validateResponse(request *http.Request, response *http.Response, body io.Reader) error {
	matched, _ := findRoute(request.Method, request.URL.Path)
	if matched == nil || getDescribedRoutes()[request.Method+" "+matched.pattern] == nil {
		return nil
	}
	return openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: getDescribedRoutes()[request.Method+" "+matched.pattern]},
		Status:                 response.StatusCode,
		Header:                 response.Header,
		Body:                   io.NopCloser(body),
		Options:                &openapi3filter.Options{IncludeResponseStatus: true},
	})
}

func TestDescriptionMatchesRoutes(t *testing.T) {
	apiRoutes := slices.DeleteFunc(slices.Clone(routes), func(r route) bool { return r.pattern == "/" || strings.Contains(r.pattern, ".") })
	require.Len(t, getDescribedRoutes(), len(apiRoutes))
	for _, served := range apiRoutes {
		name := served.method + " " + served.pattern
		described := getDescribedRoutes()[name]
		require.NotNil(t, described, name)
		var parameterNames []string
		for _, parameter := range slices.Concat(described.PathItem.Parameters, described.Operation.Parameters) {
			switch parameter.Value.In {
			case openapi3.ParameterInQuery:
				parameterNames = append(parameterNames, parameter.Value.Name)
			case openapi3.ParameterInHeader:
				require.Contains(t, served.headers, http.CanonicalHeaderKey(parameter.Value.Name), name)
			}
		}
		require.ElementsMatch(t, served.parameters, parameterNames, name)
	}
}

func TestDescriptionListsEveryEnumValue(t *testing.T) {
	for field, names := range map[string]map[int32]string{
		"Error.code": wire.Code_name, "Event.type": wire.Event_Type_name, "Event.cause": wire.Event_Cause_name,
	} {
		var expected []any
		for _, name := range names {
			if !strings.HasSuffix(name, "UNSPECIFIED") {
				expected = append(expected, strings.ToLower(name))
			}
		}
		schemaName, propertyName, _ := strings.Cut(field, ".")
		require.ElementsMatch(t, expected, getDescription().Components.Schemas[schemaName].Value.Properties[propertyName].Value.Enum)
	}
	require.Len(t, statusCodes, len(wire.Code_name)-1)
}

func TestValidationRejectsUndescribedResponses(t *testing.T) {
	request := newAPIClient(t, "http://localhost", nil).newRequest(t.Context(), "POST /v1/locks/a", nil)
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}}}
	require.NoError(t, validateResponse(request, response, strings.NewReader(`{"sequencer": "7"}`)))
	for _, body := range []string{`{"sequencer": 7}`, `{}`, `{"sequencer": "7", "extra": 1}`} {
		require.Error(t, validateResponse(request, response, strings.NewReader(body)), body)
	}
}

func TestDocumentedCommands(t *testing.T) {
	celltest.FindProgram(t, "curl")
	celltest.FindProgram(t, "jq")
	doctest.RunTranscripts(t, "../../../docs/reference/http-api.md", celltest.Start(t, celltest.Options{}))
}
