package client

// MaxRequestWindow is exported for tests.
const MaxRequestWindow = maxRequestWindow
