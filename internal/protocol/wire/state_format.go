package wire

// StateFormatVersion is the value that this program gives Genesis.StateFormat and Entry.StateFormat.
const StateFormatVersion = 3
