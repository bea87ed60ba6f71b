# Recent views
