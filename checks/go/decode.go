// Package verifier verifies the ledger's receipts, checkpoints and proofs as docs/formats.md
// specifies them. It shares no code with the ledger: trees and notes are checked by the packages
// behind the Go checksum database.
package verifier

import (
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
	"unicode/utf8"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	formatVersion = 1
	latestVersion = 5
)

// enum, embedded in a struct, makes the exported fields its variants. Each is a pointer, and
// exactly one is set. The tag `version:"N"` marks a variant that protocol version N introduced.
type enum struct{}

// encoding, embedded in a struct, receives the struct's version byte, and the bytes that it was
// decoded from.
type encoding []byte

// uint128 is the u128 of the specification.
type uint128 struct{ *big.Int }

// taggedValue is a type that can be encoded at the top level.
type taggedValue interface{ getTag() byte }

// rangedValue is a type that has fewer values than its encoding.
type rangedValue interface{ isInRange() bool }

// variableLayout is a struct whose encoding does not always have every field.
type variableLayout interface {
	readFields(*decoder, []reflect.Value)
}

func (fields encoding) getFields() []byte { return fields }

type hashedValue interface {
	taggedValue
	getFields() []byte
}

func computeHash(value hashedValue) tlog.Hash {
	return tlog.RecordHash(append([]byte{value.getTag()}, value.getFields()...))
}

// decodeValue decodes the top-level value that spans data into the struct that target points to.
func decodeValue(data []byte, target taggedValue) error {
	if len(data) < 2 || data[0] != target.getTag() || data[1] > latestVersion {
		return fmt.Errorf("expected tag %d and a version up to %d", target.getTag(), latestVersion)
	}
	d := decoder{rest: data[2:]}
	d.readValue(reflect.ValueOf(target).Elem())
	d.require(d.version == data[1], "the version is not the lowest that has the value")
	d.require(len(d.rest) == 0, "bytes follow the last field")
	return d.err
}

// decoder keeps its first error, after which every read returns zeros.
type decoder struct {
	rest []byte
	err  error
	// version is the lowest that has what was read of the current struct.
	version byte
}

func (d *decoder) raiseVersion(version byte) {
	if version > d.version {
		d.version = version
	}
}

func (d *decoder) raiseVersionOf(value reflect.Value) {
	if versioned, ok := value.Addr().Interface().(interface{ getVersion() byte }); ok {
		d.require(versioned.getVersion() <= latestVersion, "a version is unknown")
		d.raiseVersion(versioned.getVersion())
	}
}

func (d *decoder) require(condition bool, message string) {
	if !condition && d.err == nil {
		d.rest, d.err = nil, errors.New(message)
	}
}

func (d *decoder) readBytes(count int) []byte {
	if d.require(count <= len(d.rest), "the data is truncated"); d.err != nil {
		return make([]byte, count)
	}
	bytes := d.rest[:count]
	d.rest = d.rest[count:]
	return bytes
}

func (d *decoder) readBool() bool {
	flag := d.readBytes(1)[0]
	d.require(flag <= 1, "a flag is neither 0 nor 1")
	return flag == 1
}

func (d *decoder) readInteger(bitCount int) *big.Int {
	value := new(big.Int)
	for shift := 0; ; shift += 7 {
		next := d.readBytes(1)[0]
		value.Or(value, new(big.Int).Lsh(big.NewInt(int64(next&0x7f)), uint(shift)))
		d.require(shift < bitCount && value.BitLen() <= bitCount, "an integer exceeds its type")
		if next < 0x80 {
			d.require(next != 0 || shift == 0, "an integer is not minimal")
			return value
		}
	}
}

// readCount relies on every item taking at least one byte, which bounds allocations.
func (d *decoder) readCount() int {
	count := d.readInteger(64).Uint64()
	if d.require(count <= uint64(len(d.rest)), "a count exceeds the data"); d.err != nil {
		return 0
	}
	return int(count)
}

func (d *decoder) readValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(d.readBool())
	case reflect.Uint8:
		value.SetUint(uint64(d.readBytes(1)[0]))
	case reflect.Uint16, reflect.Uint32, reflect.Uint64:
		value.SetUint(d.readInteger(value.Type().Bits()).Uint64())
		d.raiseVersionOf(value)
	case reflect.String:
		value.SetString(string(d.readBytes(d.readCount())))
		d.require(utf8.ValidString(value.String()), "a string is not UTF-8")
	case reflect.Array:
		reflect.Copy(value, reflect.ValueOf(d.readBytes(value.Len())))
	case reflect.Slice:
		count := d.readCount()
		value.Set(reflect.MakeSlice(value.Type(), count, count))
		for index := 0; index < count; index++ {
			d.readValue(value.Index(index))
		}
	case reflect.Map:
		d.readMap(value)
	case reflect.Pointer:
		if d.readBool() {
			value.Set(d.readNew(value.Type().Elem()))
		}
	case reflect.Struct:
		d.readStruct(value)
	default:
		panic("the format has no type like " + value.Type().String())
	}
	if ranged, ok := value.Addr().Interface().(rangedValue); ok {
		d.require(ranged.isInRange(), "a "+value.Type().Name()+" is out of range")
	}
}

func (d *decoder) readValues(values []reflect.Value) {
	for _, value := range values {
		d.readValue(value)
	}
}

func (d *decoder) readNew(valueType reflect.Type) reflect.Value {
	pointer := reflect.New(valueType)
	d.readValue(pointer.Elem())
	return pointer
}

func (d *decoder) readMap(value reflect.Value) {
	value.Set(reflect.MakeMap(value.Type()))
	var minimumKey uint64
	for count := d.readCount(); count > 0; count-- {
		key := d.readNew(value.Type().Key()).Elem()
		d.require(key.Uint() >= minimumKey, "map keys are not in increasing order")
		minimumKey = key.Uint() + 1
		value.SetMapIndex(key, d.readNew(value.Type().Elem()).Elem())
	}
}

func (d *decoder) readStruct(value reflect.Value) {
	if integer, ok := value.Addr().Interface().(*uint128); ok {
		integer.Int = d.readInteger(128)
		return
	}
	if extended, ok := value.Addr().Interface().(*extendedHeight); ok {
		if extended.height = d.readInteger(64).Uint64(); extended.height == extensionMarker {
			extended.readmissions = &readmissionSummary{}
			d.readValue(reflect.ValueOf(extended.readmissions).Elem())
			extended.height = d.readInteger(64).Uint64()
		}
		return
	}
	start, isEnum, outerVersion := d.rest, false, d.version
	d.version = formatVersion
	var fields []reflect.Value
	var versions []string
	for index := 0; index < value.NumField(); index++ {
		if field := value.Type().Field(index); field.IsExported() {
			fields = append(fields, value.Field(index))
			versions = append(versions, field.Tag.Get("version"))
		} else if field.Type == reflect.TypeOf(enum{}) {
			isEnum = true
		}
	}
	if isEnum {
		number := d.readInteger(32).Uint64()
		if d.require(number < uint64(len(fields)), "a variant is unknown"); d.err == nil {
			fields[number].Set(d.readNew(fields[number].Type().Elem()))
			if version, err := strconv.Atoi(versions[number]); err == nil {
				d.raiseVersion(byte(version))
			}
		}
	} else if layout, ok := value.Addr().Interface().(variableLayout); ok {
		layout.readFields(d, fields)
	} else {
		d.readValues(fields)
	}
	d.raiseVersionOf(value)
	if target, ok := value.Addr().Interface().(interface{ setFields([]byte) }); ok {
		target.setFields(append([]byte{d.version}, start[:len(start)-len(d.rest)]...))
	}
	d.raiseVersion(outerVersion)
}

func (fields *encoding) setFields(bytes []byte) { *fields = bytes }
