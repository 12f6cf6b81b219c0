module lanternwick.org/wick

go 1.26
