# Frames keep rows in their stored form
