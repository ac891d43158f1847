package verifier

import (
	"encoding/csv"
	"os"
	"strconv"
)

const currencyTablePath = "../../docs/currencies.csv"

type currencyRow struct {
	code         string
	decimalCount int
}

// currencies is the published table.
var currencies = loadCurrencies()

func (c currency) isInRange() bool {
	_, isListed := currencies[c]
	return isListed
}

func loadCurrencies() map[currency]currencyRow {
	file := requireValue(os.Open(currencyTablePath))
	defer file.Close()
	rows := map[currency]currencyRow{}
	for _, cells := range requireValue(csv.NewReader(file).ReadAll())[1:] {
		number, decimalCount := requireValue(strconv.Atoi(cells[1])), requireValue(strconv.Atoi(cells[2]))
		rows[currency(number)] = currencyRow{cells[0], decimalCount}
	}
	return rows
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
