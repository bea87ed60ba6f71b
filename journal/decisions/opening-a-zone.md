# Opening a zone
