module pathseal.example/pathseal

go 1.26.0
