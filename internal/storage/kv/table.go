package kv

// maxIdleBufferBytes bounds the memory that an empty Table or batch keeps for reuse.
const maxIdleBufferBytes = 8 << 20

// tableValue locates a value in Table.data.
type tableValue struct {
	start, end int
	exists     bool
}

// Table maps each of its keys to a value or to absence. It copies them into buffers, so in steady
// state it allocates nothing and gives the garbage collector nothing to scan. The zero Table is
// empty. Methods that do not modify it may be called concurrently.
type Table struct {
	keys   keyIndex
	values []tableValue
	data   []byte
}

// Get returns isKnown false for a key that is not in t. value is valid until t is modified.
func (t *Table) Get(key []byte) (value []byte, exists, isKnown bool) {
	number, isKnown := t.keys.findKey(key, hashKey(key))
	if isKnown {
		value, exists = t.getValue(number)
	}
	return value, exists, isKnown
}

// Set records the value of key.
func (t *Table) Set(key, value []byte) { t.put(key, value, nil, true) }

// SetJoined is Set with a value in two parts. It returns the whole value, which is valid until t is modified.
func (t *Table) SetJoined(key, valuePrefix, valueSuffix []byte) []byte {
	start := len(t.data)
	t.put(key, valuePrefix, valueSuffix, true)
	return t.data[start:]
}

// Delete records that key is absent.
func (t *Table) Delete(key []byte) { t.put(key, nil, nil, false) }

// Len returns the number of keys.
func (t *Table) Len() int { return len(t.values) }

// Key returns the key with index, in the order of addition. It is valid until t is modified.
func (t *Table) Key(index int) []byte { return t.keys.getKey(index) }

// CopyTo passes each key to writer, in the order of addition.
func (t *Table) CopyTo(writer Writer) {
	for number := range t.values {
		if value, exists := t.getValue(number); exists {
			writer.Set(t.Key(number), value)
		} else {
			writer.Delete(t.Key(number))
		}
	}
}

// Reset removes all keys, in time proportional to their number.
func (t *Table) Reset() {
	if cap(t.data)+cap(t.keys.data) > maxIdleBufferBytes {
		*t = Table{}
	}
	t.keys.reset()
	t.data, t.values = t.data[:0], t.values[:0]
}

func (t *Table) getValue(number int) (value []byte, exists bool) {
	location := t.values[number]
	return t.data[location.start:location.end], location.exists
}

func (t *Table) put(key, valuePrefix, valueSuffix []byte, exists bool) {
	value := tableValue{start: len(t.data), exists: exists}
	t.data = append(append(t.data, valuePrefix...), valueSuffix...)
	value.end = len(t.data)
	if number, isNew := t.keys.addKey(key, hashKey(key)); isNew {
		t.values = append(t.values, value)
	} else {
		t.values[number] = value
	}
}
