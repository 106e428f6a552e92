package http2server

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// parseRequest sets s.Request. It returns false if the request is malformed (RFC 9113, section 8.1.1) or is a CONNECT.
// http2.Framer has checked the characters of all fields, and the names and the order of the pseudo-header fields.
func (s *Stream) parseRequest(frame *http2.MetaHeadersFrame) bool {
	request, fields := &s.Request, frame.RegularFields()
	for _, field := range frame.Fields {
		s.headerBytes += fieldBytes + len(field.Name) + len(field.Value)
	}
	request.Proto, request.ProtoMajor = "HTTP/2.0", 2
	request.Header = make(http.Header, len(fields))
	for _, field := range fields {
		if !isValidField(field) {
			return false
		}
		request.Header.Add(field.Name, field.Value)
	}
	s.expectsContinue = !s.isRequestEnded && httpguts.HeaderValuesContainsToken(request.Header["Expect"], "100-continue")
	return parseTarget(request, frame) && parseHost(request, frame.PseudoValue("authority")) && s.parseContentLength()
}

func isValidField(field hpack.HeaderField) bool {
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return false
	case "te":
		return field.Value == "" || strings.EqualFold(field.Value, "trailers")
	default:
		return true
	}
}

func parseTarget(request *http.Request, frame *http2.MetaHeadersFrame) bool {
	request.Method, request.RequestURI = frame.PseudoValue("method"), frame.PseudoValue("path")
	if scheme := frame.PseudoValue("scheme"); scheme != "http" && scheme != "https" {
		return false
	}
	// A method has the syntax of a field name.
	if !httpguts.ValidHeaderFieldName(request.Method) || frame.PseudoValue("protocol") != "" {
		return false
	}
	if !strings.HasPrefix(request.RequestURI, "/") && request.RequestURI != "*" {
		return false
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	return err == nil
}

func parseHost(request *http.Request, authority string) bool {
	request.Host = authority
	if hosts := request.Header["Host"]; len(hosts) > 0 {
		request.Host = cmp.Or(authority, hosts[0])
		if len(hosts) > 1 || hosts[0] != request.Host {
			return false
		}
		delete(request.Header, "Host")
	}
	return httpguts.ValidHostHeader(request.Host)
}

// parseContentLength sets Request.ContentLength to 0 only if the request has ended, because a handler does not read
// a body of that length, and so would miss one that contradicts it.
func (s *Stream) parseContentLength() bool {
	s.missingBodyBytes = -1
	if values := s.Request.Header["Content-Length"]; len(values) > 0 {
		length, err := strconv.ParseUint(values[0], 10, 63)
		if err != nil || len(values) > 1 || length > 0 && s.isRequestEnded {
			return false
		}
		s.missingBodyBytes = int64(length)
	}
	if !s.isRequestEnded {
		s.Request.ContentLength = cmp.Or(s.missingBodyBytes, -1)
	}
	return true
}
