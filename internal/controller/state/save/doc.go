// Package save writes a state as a snapshot, and builds one from a snapshot or from the importer's records.
package save
