"""Money: what each request cost, the monthly report and the budget."""
